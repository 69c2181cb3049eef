"""``coframe pool replace-node`` and ``rotate-certificates``."""

from pathlib import Path

import click

from coframe.admin.key_rotation import AuthorityStep, rotate_certificates, write_replacement_node


def replace_node(pool_directory: Path, node_index: int, output_directory: Path) -> None:
    write_replacement_node(pool_directory, node_index, output_directory)
    click.echo(f"Start it at the address of node {node_index}: coframe node run {output_directory}")


def replace_certificates(pool_directory: Path, authority_step: str | None) -> None:
    rotate_certificates(pool_directory, AuthorityStep(authority_step) if authority_step else None)
    click.echo(
        f"One node at a time: install {pool_directory / 'node-I' / 'keys'}, restart it and wait until it is ready."
    )
