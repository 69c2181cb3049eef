"""``python -m tests.deterministic trace SEED`` prints one schedule, and ``search COUNT`` checks many."""

import time
from collections import Counter

import typer

from tests.deterministic.mutations import MUTATIONS, apply_mutation
from tests.deterministic.node_loss import measure_stages, run_node_loss
from tests.deterministic.scenario import FIRST_RECOVERY_SEED, FIRST_REGION_SEED, PROFILES, RECOVERY_PROFILE, get_profile
from tests.deterministic.schedule import run_schedule
from tests.deterministic.search import search_seeds

app = typer.Typer(add_completion=False, no_args_is_help=True)


@app.command("trace")
def print_trace(seed: int, mutation: str | None = None) -> None:
    """Print the scenario and every event of one schedule."""
    with apply_mutation(mutation):
        run = run_schedule(seed)
    print(run.scenario, *run.trace, f"{run.callback_count} callbacks", run.violation or "no violation", sep="\n")
    raise typer.Exit(run.violation is not None)


@app.command("search")
def search_schedules(
    count: int,
    first_seed: int = 0,
    regions: bool = False,
    processes: int = 0,
    mutation: str | None = None,
    profile: str | None = None,
) -> None:
    """Check COUNT schedules on all cores, and print each seed that has a violation. A mutation's first one ends it."""
    if profile not in (None, *(profiles := [*PROFILES, RECOVERY_PROFILE])):
        raise typer.BadParameter(f"the profile is {profile!r}, expected one of {profiles}")
    first_seed += FIRST_RECOVERY_SEED * (profile == RECOVERY_PROFILE)
    first_seed += FIRST_REGION_SEED * regions
    candidates = range(first_seed, first_seed + count * len(PROFILES))
    seeds = [seed for seed in candidates if profile in (None, get_profile(seed))][:count]
    if len(seeds) < count:
        raise typer.BadParameter(f"only {len(seeds)} seeds from {first_seed} on have the profile {profile!r}")
    started_at, kinds = time.monotonic(), Counter()
    for seed, violation in search_seeds(seeds, mutation, processes):
        kinds[violation.kind] += 1
        print(f"seed {seed} ({get_profile(seed)}): {violation}", flush=True)
        if mutation and violation.kind == MUTATIONS[mutation].violation_kind:
            raise typer.Exit(1)
    print(f"{count} schedules in {time.monotonic() - started_at:.0f} s; violations: {dict(kinds) or 'none'}")
    raise typer.Exit(bool(kinds))


@app.command("node-loss")
def print_node_loss(fault: str, site_count: int = 1000, seed: int = 0) -> None:
    """Model a round in which FAULT (kill_node, cut_power or freeze_node) hits 3 of 7 nodes after the last receipt."""
    run = run_node_loss(seed, fault, site_count)
    work_counts = Counter(event.name for event in run.trace if event.name in ("delta_evaluated", "delta_added"))
    print(run.violation or measure_stages(run), dict(work_counts))


if __name__ == "__main__":
    app()
