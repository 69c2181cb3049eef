"""The control port on simulated connections. The client's and the server's translation of errors is the real one."""

from types import SimpleNamespace

from aiohttp import web

from coframe.node.control import PATH_PREFIX, ControlClient
from coframe.node.rounds.reducer import UPDATE_STRIPE_PATH
from coframe.node.rounds.result_builder import RESULT_PATH
from coframe.node.rpc import Handler, run_handler
from tests.deterministic.exchanges import Exchange, Listener
from tests.deterministic.loop import PROCESS
from tests.deterministic.world import World

Listeners = dict[int, Listener]  # By node index.


class SimulatedControlClient(ControlClient):
    def __init__(self, world: World, listeners: Listeners) -> None:
        def send_request(method: str, url: str, data: bytes, server_hostname: str) -> Exchange:
            host, _, path = url.partition(PATH_PREFIX)
            if path == RESULT_PATH:
                world.record_event("result_requested", to=int(host))
            return Exchange(world, int(host), listeners.get(int(host)), method, path, data)

        self._settings = SimpleNamespace(get_control_url=str, nodes=[SimpleNamespace(host="")] * len(world.nodes))
        self._session = self._update_session = SimpleNamespace(request=send_request)


def listen_for_control(world: World, routes: dict[str, Handler]) -> Listener:
    """A route has at most one parameter, which is last."""

    async def handle_request(request: Exchange) -> web.Response:
        if (handler := routes.get(request.path)) is None:
            parent, _, value = request.path.rpartition("/")
            if (pattern := next((item for item in routes if item.startswith(parent + "/{")), None)) is None:
                return web.Response(status=404)
            handler, request.match_info = routes[pattern], {pattern.rpartition("/")[2].strip("{}"): value}
        response = await run_handler(handler, request)
        is_stripe = request.path == UPDATE_STRIPE_PATH and response.status == 200
        if is_stripe and world.nodes[PROCESS.get().host].damages_update_stripes:
            response.body = bytes([response.body[0] ^ 1]) + response.body[1:]
        return response

    return Listener(world, PROCESS.get(), handle_request)


async def send_buffer(_request: Exchange, data: bytes, headers: dict[str, str] | None = None, *_) -> web.Response:
    return web.Response(body=bytes(data), headers=headers)
