"""A mock engine on Ray Serve, whose every token is its own position. SIGUSR1 scales it down by one replica."""

import argparse
import asyncio
import json
import os
import signal
import tempfile
from collections.abc import AsyncIterator

import ray
from ray import serve
from ray._private.accelerators import get_all_accelerator_resource_names
from ray.cluster_utils import Cluster
from ray.serve._private.common import DeploymentID
from starlette.requests import Request
from starlette.responses import StreamingResponse


class Engine:
    def __init__(self, delay: float) -> None:
        self.delay = delay

    async def __call__(self, request: Request) -> StreamingResponse:
        body = await request.json()
        return StreamingResponse(self.events(body["max_tokens"]), media_type="text/event-stream")

    async def events(self, tokens: int) -> AsyncIterator[str]:
        for position in range(tokens):
            await asyncio.sleep(self.delay)
            choice = {"index": 0, "text": f" {position:05}"}
            yield f"data: {json.dumps({'object': 'text_completion', 'model': 'fake', 'choices': [choice]})}\n\n"
        yield "data: [DONE]\n\n"


def add_node(cluster: Cluster, index: int, replicas: int) -> None:
    # The nodes' HAProxies share a machine, so each needs its own ports. Their files go with the trial's.
    folder = tempfile.gettempdir()
    places = {
        "CONFIG_FILE_LOC": f"{folder}/haproxy.cfg",
        "SOCKET_PATH": f"{folder}/a.sock",
        "METRICS_SOCKET_PATH": f"{folder}/m.sock",
        "EXPORTER_SOCKET_PATH": f"{folder}/e.sock",
        "SERVER_STATE_BASE": folder,
        "SERVER_STATE_FILE": f"{folder}/state",
        "STATS_PORT": str(8404 + index),
        "METRICS_PORT": str(9101 + index),
    }
    os.environ.update({f"RAY_SERVE_HAPROXY_{name}": place for name, place in places.items()})
    # Ray looks for each kind of accelerator whose number it is not told.
    absent = dict.fromkeys(get_all_accelerator_resource_names() - {"GPU"}, 0)
    cluster.add_node(num_cpus=replicas, num_gpus=0, resources=absent, include_dashboard=False)


def scale(replicas: int) -> None:
    """Make the call behind Serve's scaling API, which would otherwise need the dashboard."""
    controller = serve.context._get_global_client()._controller
    ray.get(controller.update_deployment_replicas.remote(DeploymentID("Engine", "default"), replicas))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", type=int)
    parser.add_argument("replicas", type=int)
    parser.add_argument("delay", type=float, help="seconds for each token")
    parser.add_argument("--tuned", action="store_true")
    args = parser.parse_args()

    # By default a replica takes five requests at once, which would queue most of the load.
    options = {"num_replicas": args.replicas, "max_ongoing_requests": 16384}
    if args.tuned:
        options |= {"health_check_period_s": 0.5, "health_check_timeout_s": 1, "graceful_shutdown_timeout_s": 900}
    cluster = Cluster()
    for index in range(args.nodes):
        add_node(cluster, index, args.replicas // args.nodes)
    ray.init(address=cluster.address)
    serve.start(proxy_location="EveryNode")
    serve.run(serve.deployment(**options)(Engine).bind(args.delay), external_scaler_enabled=True)
    signal.signal(signal.SIGUSR1, lambda *_: scale(args.replicas - 1))
    print("The replicas are up")
    while True:
        signal.pause()


if __name__ == "__main__":
    main()
