"""The campaigns: a pool, its sites and a list of the steps of ``steps.py``."""

import random
from dataclasses import dataclass

from .steps import BYTE_FAULTS, LINK_FAULTS, RESULT_FAULTS

THREE_REGIONS = "abcabca"  # 1 + 1 + 1, 2 + 2 + 1 or 3 + 2 + 2 nodes.
ONE_REGION = "aaaaaaa"
ROUND_POINTS = (
    *("after_roster_stored", "after_round_opened", "after_blob_rename", "after_payload_stored", "after_slot_saved"),
    *("after_answer_stored", "after_answer_recorded", "after_delta_accumulated", "after_verdict_recorded"),
    *("after_round_closed", "after_round_sealed", "after_stripe_combined", "after_revision_stored"),
    *("after_report_stored", "after_round_ended"),
)
# The simulator's administrator exits at a wrong signature, so only site programs meet `wrong-messages`.
NODE_FAULTS = (*(name for name in BYTE_FAULTS if name != "wrong-messages"), "corrupt-blobs", "corrupt-metadata")
ROTATIONS = ("rotate-node-key", "rotate-root-key", "rotate-data-key")


@dataclass(frozen=True)
class Campaign:
    node_count: int
    steps: str
    regions: str = THREE_REGIONS
    has_site_programs: bool = False  # `coframe site run`, in place of simulated sites.
    workload: str | None = None  # The name of a workload with its own nodes and faults, in place of the steps.


def draw_episode(generator: random.Random, node_count: int, regions: str) -> str:
    """Return the steps from one healthy state of the pool to the next, with the same node count."""
    choice = generator.choice
    point, rotation = choice(["", f"@{choice(ROUND_POINTS)}"]), choice(ROTATIONS)
    fault = choice(["kill", "pause", "empty-disk", *LINK_FAULTS])
    episodes = [
        f"restart{point} heal",
        f"snapshot{point} {rotation} {choice(['rollback', 'rollback-majority'])} runbook round heal",
        f"backup {rotation} restore runbook round heal",
        f"{choice([*ROTATIONS, 'rotate-api-authority'])} {choice(['round', 'restart'])} heal",
    ]
    if node_count < 7:
        episodes.append(f"{choice(['grow', 'interrupt-grow'])} {choice(['shrink', 'interrupt-shrink'])} heal")
    if node_count == 1:
        return choice([*episodes, f"{choice(['kill', 'pause', 'write-errors'])}:all{point} sleep heal"])
    episodes += 3 * [
        f"{fault}:{choice(['region', 'region', 'minority', 'leader'])}{point} round {choice(['', 'round '])}heal",
        f"{choice(NODE_FAULTS)}:node round round heal",
    ]
    episodes += [
        f"snapshot{point} {rotation} round old-disk:region round heal",
        f"kill:region{point} {choice(['rotate-root-key', 'rotate-data-key', 'backup'])} round heal",
        f"{choice(['interrupt-rejoin', 'interrupt-founding', 'replace-node'])} round heal",
    ]
    if regions == THREE_REGIONS:
        wrong_region, lost_region = generator.sample("abc", 2)
        wrong_results = f"{choice(RESULT_FAULTS)}:{wrong_region}"
        episodes += [
            f"{wrong_results} round {choice(['round', 'restart round', f'{rotation} round'])} heal",
            f"{wrong_results} {choice(['kill', 'partition'])}:{lost_region}{point} sleep heal round",
        ]
    return choice(episodes)


def draw_campaign(node_count: int, regions: str, seed: int, episode_count: int) -> Campaign:
    generator = random.Random(seed)
    episodes = (draw_episode(generator, node_count, regions) for _ in range(episode_count))
    return Campaign(node_count, " ".join(episodes), regions)


CAMPAIGNS = {
    "distant-regions": Campaign(5, "", workload="distant-regions.toml"),
    "5-nodes": Campaign(
        5,
        "snapshot wrong-verdicts:a rotate-node-key round heal old-disk:b@after_round_sealed round heal "
        "partition:a round pieces heal backup rotate-data-key restore runbook round",
    ),
    "7-nodes": Campaign(
        7,
        "empty-disk:a@after_slot_saved round heal wrong-sum:b partition:2 round heal "
        "slow-link:a round heal restart@after_report_stored round",
    ),
    "3-nodes": Campaign(
        3,
        "wrong-sends:0 wrong-receives:0 round heal lossy-link:b round heal "
        "corrupt-blobs:0 corrupt-metadata:0 round heal read-errors:1 write-errors:1 round heal "
        "wrong-sum:a kill:b sleep heal kill:a round round pieces end-faults "
        "empty-disk:b round heal snapshot rotate-root-key rollback runbook round round readers",
    ),
    "1-node": Campaign(
        1,
        "restart@after_slot_saved restart@after_revision_stored write-errors:all sleep heal "
        "snapshot rotate-node-key rollback runbook round backup restore runbook round "
        "interrupt-grow round interrupt-founding round shrink round",
    ),
    "site-programs": Campaign(
        3,
        "stolen-region wrong-messages:0 sleep sleep heal "
        "snapshot rotate-site-key rotate-administrator-key rotate-node-key rollback runbook",
        has_site_programs=True,
    ),
    "one-region": Campaign(
        3, "pause:leader round heal wrong-sends:0 round heal replace-node interrupt-grow round shrink", ONE_REGION
    ),
}
"""What ``suite`` runs, the longest first."""
