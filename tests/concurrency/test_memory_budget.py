import asyncio

from coframe.concurrency.memory_budget import MemoryBudget


async def test_reservations_are_granted_in_order_and_within_the_capacity():
    budget, holders, grants = MemoryBudget(4), set(), []

    async def hold_bytes(name: str, byte_count: int) -> None:
        async with budget.reserve_bytes(byte_count):
            holders.add(name)
            grants.append("".join(sorted(holders)))
            await asyncio.sleep(0)
            holders.remove(name)

    await asyncio.gather(*map(hold_bytes, "abcde", (3, 1, 9, 1, 3)))
    assert grants == ["a", "ab", "c", "d", "de"]


async def test_cancelled_waiter_and_holder_keep_no_bytes():
    budget, is_held = MemoryBudget(4), asyncio.Event()

    async def hold_all_bytes() -> None:
        async with budget.reserve_bytes(4):
            is_held.set()
            await asyncio.Future()

    holder, waiter, successor = (asyncio.create_task(hold_all_bytes()) for _ in range(3))
    await is_held.wait()
    is_held.clear()
    waiter.cancel()
    holder.cancel()
    async with asyncio.timeout(10):
        await is_held.wait()
    assert successor.cancel()
