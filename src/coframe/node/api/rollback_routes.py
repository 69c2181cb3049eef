"""The endpoint through which a site stops a pool that has started from old disks. No node can tell that by itself."""

from coframe.node.api.calls import SITE_ROLE, Call, Route
from coframe.node.state.rollback_check import stop_pool_on_proof
from coframe.node.state.start_check import record_confirmation
from coframe.protocol.members import Member
from coframe.protocol.rollback import ROLLBACK_PATH, RollbackProof


async def record_proof(call: Call, member: Member) -> bool:
    """Return whether the pool has gone back."""
    proof, runtime = await call.read_message(RollbackProof), call.context.runtime
    record = runtime.keys.trust_root.verify_message(proof.record) if proof.record else None
    head = runtime.keys.trust_root.verify_message(proof.head) if proof.head else None
    has_gone_back = await stop_pool_on_proof(runtime.metadata, member.name, record, head)
    if (check_id := call.request.query.get("check")) is not None:
        await record_confirmation(runtime.metadata, check_id, member.name)
    return has_gone_back


ROUTES = [Route("POST", ROLLBACK_PATH, SITE_ROLE, record_proof)]
