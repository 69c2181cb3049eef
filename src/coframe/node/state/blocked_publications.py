"""Tells the status that a closed round waits for a reference delta that is neither readable nor proven lost."""

from coframe.node.state.ledger import RoundState
from coframe.storage.metadata import MetadataStore

BLOCKED_PUBLICATION_KEY = "blocked_publication"  # In decimal: the newest round that has waited.


async def record_blocked_publication(store: MetadataStore, round_number: int) -> None:
    if (value := await store.get(BLOCKED_PUBLICATION_KEY)) != b"%d" % round_number:
        await store.transact({BLOCKED_PUBLICATION_KEY: value}, {BLOCKED_PUBLICATION_KEY: b"%d" % round_number})


async def describe_blocked_publication(store: MetadataStore, state: RoundState) -> str | None:
    if state.phase != "closed" or await store.get(BLOCKED_PUBLICATION_KEY) != b"%d" % state.round_number:
        return None
    return (
        f"Round {state.round_number} waits for an absent site's earlier delta, which cannot be read now. Restore the "
        "archive, node or disk that `reference_unreadable` in the nodes' logs names, or revoke that site and run "
        "`coframe pool abort`."
    )
