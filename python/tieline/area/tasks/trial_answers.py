"""What an area says of a plan for flows that the coordinator is only trying out."""

from tieline.v1.border_pb2 import Answer, Task


def keep_prices_back(task: Task, answer: Answer) -> None:
    """Such flows put units at the margin that no good schedule would use.

    So a multiplier gives only two digits of its distance from the one that was offered, and end
    prices wait until the coordinator asks for them.
    """
    answer.multipliers[:] = [
        offered + float(f"{own - offered:.2g}")
        for own, offered in zip(answer.multipliers, task.confirm.multipliers, strict=False)
    ]
    if not task.proposed_prices:
        answer.ClearField("end_prices")
