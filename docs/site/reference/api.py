"""docs/api.md: the users' calls and messages, and the metrics."""

from collections.abc import Iterator

from google.protobuf.descriptor_pb2 import MethodDescriptorProto as Call

from docs.site.reference import metrics
from docs.site.reference.markdown import bullets, document, names, paragraph
from docs.site.reference.protos import PACKAGE, Protos

# That test holds a real cluster to these, with every kind of certificate.
from tests.privacy.test_access import AT_COORDINATOR, AT_GATEWAY

_INTRODUCTION = """
[Programming](programming.md#http) shows how to make these calls. Each is a POST to
`/tieline.v1.SERVICE/CALL`, at any replica. The roles in brackets may make it. At the coordinator,
"operator" means any area's operator, but a gateway accepts only its own area's certificates.
The linked files and [the OpenAPI description](openapi.json) give each field's type and meaning.
"""
_ONE_PLACE = "CoordinatorService", "GatewayService"


def page(protos: Protos) -> str:
    return document("proto/ and the metrics' help texts", _blocks(protos))


def _blocks(protos: Protos) -> Iterator[str]:
    yield "# The API"
    yield paragraph(_INTRODUCTION)
    services = protos.users_calls()
    inner: set[str] = set()
    for service in sorted(services, key=lambda name: (name not in _ONE_PLACE, name)):
        yield f"## {service}"
        yield paragraph(protos.comments[service].replace(service, _link(protos, service), 1))
        yield bullets(_call(protos, service, call, inner) for call in services[service])
    yield "## Messages"
    listed: dict[str, str] = {}
    while waiting := inner - listed.keys():
        listed |= {name: _members(protos, name, inner) for name in waiting}
    yield bullets(f"{_link(protos, name)}: {listed[name]}." for name in sorted(listed))
    yield from metrics.section()


def _link(protos: Protos, name: str) -> str:
    return f"[{name}](../{protos.files[name]})"


def _call(protos: Protos, service: str, call: Call, inner: set[str]) -> str:
    does = protos.comments[f"{service}.{call.name}"]
    if not does.startswith(f"{call.name} "):
        raise ValueError(f"{service}.{call.name} needs a comment that begins with its name")
    text = f"**{call.name}** ({_callers(service, call.name)}){does.removeprefix(call.name)}"
    for verb, message in ("Takes", call.input_type), ("Returns", call.output_type):
        if fields := _members(protos, message.removeprefix(PACKAGE), inner):
            text += f" {verb} {fields}."
    return text


def _callers(service: str, call: str) -> str:
    places = []
    for place, rules in ("the coordinator", AT_COORDINATOR), ("a gateway", AT_GATEWAY):
        identities = rules.get(f"{service}/{call}", ())
        if roles := ", ".join(sorted({who.rpartition("/")[2] for who in identities})):
            places.append(roles if service in _ONE_PLACE else f"at {place}: {roles}")
    return "; ".join(places)


def _members(protos: Protos, name: str, inner: set[str]) -> str:
    """A message's fields or an enumeration's values. It adds the fields' types to `inner`."""
    part = protos.parts[name]
    if not hasattr(part, "field"):
        return names(value.name for value in part.value if value.number)
    fields = []
    for field in part.field:
        kind = field.type_name.removeprefix(PACKAGE)
        if kind in protos.parts and getattr(protos.parts[kind].options, "map_entry", False):
            kind = protos.parts[kind].field[1].type_name.removeprefix(PACKAGE)
        if kind in protos.parts:
            inner.add(kind)
        fields.append(f"`{field.name}` ({kind})" if kind in protos.parts else f"`{field.name}`")
    return ", ".join(fields)
