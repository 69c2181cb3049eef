"""Tells an administrator of a configuration that sites decline by default."""

import click

from coframe.audit.disclosure import DisclosureError
from coframe.protocol.pool_config import PoolConfig
from coframe.site.disclosure_policy import DisclosurePolicy, PinnedLimits, check_round_disclosure


def warn_of_site_limits(config: PoolConfig) -> None:
    """The quorum is not checked, because each site's limit depends on when it joined."""
    policy = DisclosurePolicy(min_local_steps=PinnedLimits().min_local_steps)
    try:
        check_round_disclosure(config, policy.min_quorum, policy)
    except DisclosureError as error:
        click.echo(f"warning: a site with default limits declines every round: {error}", err=True)
