"""An operator's cap on the runs that end without a version, through the command."""

from tieline.operations.cluster import Cluster

from tests.cluster.rig import NORTH, Rig, tieline


def test_the_cap_is_set_shown_and_lifted_and_spares_runs_that_publish(tmp_path):
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:

        def cap(*options):
            return tieline(
                "what-ifs", "--dir", Cluster.open(rig.folder).organisation(NORTH), *options
            )

        assert cap("--unpublished", "--most", 1, "--json").json() == {"most": 1, "per_s": 86400}
        assert cap("--json").json()["most"] is None
        assert "The cap on runs without a version is 1" in cap().stdout
        assert [rig.commit(), rig.commit()] == [1, 2]
        for wrong in (["--refuse"], ["--most", 0], ["--most", 1, "--of-operators"]):
            assert cap("--unpublished", *wrong).status == 2
        assert cap("--unpublished", "--allow", "--json").json()["most"] is None
