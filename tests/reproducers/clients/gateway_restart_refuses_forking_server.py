"""A client that has read all write replies survives a SIGTERM restart of its gateway.

A server has a listening socket and forks workers, which are NBD clients themselves and relay
nothing. A worker writes a shared volume and reads the reply. The gateway restarts on SIGTERM.
It takes the worker for a proxy, so the worker and each new worker get EPERM for every write,
although the other host has never written.
--control gives the server no listening socket.
--kill-worker kills the idle worker instead, and leaves the gateway running.
--network-connection gives each worker a TCP connection, which carries no data.
"""

import multiprocessing
import socket
import sys
import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway, stop_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

WRITER_QUERY_INTERVAL_SECONDS = 1


def run_worker(pipe, socket_path):
    clients = []
    if "--network-connection" in sys.argv:
        listener = socket.create_server(("127.0.0.1", 0))
        clients.append(socket.create_connection(listener.getsockname()))
    while text := pipe.recv():
        try:
            clients.append(connect_nbd(socket_path, "records"))
            clients[-1].pwrite(make_block(text), 0)
            pipe.send("ok")
        except nbd.Error as error:
            pipe.send(error.errno)


def request_write(pipe):
    pipe.send("data")
    assert pipe.poll(30), "the worker has not answered within 30 s"
    return pipe.recv()


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_sharing_host(cluster, name, "records") for name in ("db1", "db2"))
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    gateway = start_gateway(stack, db1, "records", socket_path)
    if not IS_CONTROL:
        stack.enter_context(socket.create_server(("127.0.0.1", 0)))

    def start_worker():
        pipe, worker_pipe = multiprocessing.Pipe()
        worker = multiprocessing.get_context("fork").Process(
            target=run_worker, args=(worker_pipe, socket_path))
        worker.start()
        stack.callback(worker.kill)
        return worker, pipe

    worker, pipe = start_worker()
    assert request_write(pipe) == "ok"
    time.sleep(3 * WRITER_QUERY_INTERVAL_SECONDS)
    results = {}
    if "--kill-worker" in sys.argv:
        worker.kill()
        worker.join()
        time.sleep(WRITER_QUERY_INTERVAL_SECONDS)
    else:
        stop_gateway(gateway)
        start_gateway(stack, db1, "records", socket_path)
        results["first worker"] = request_write(pipe)
    results["new worker"] = request_write(start_worker()[1])
    return set(results.values()) != {"ok"}, f"the writes returned {results}"


run_scenario(run_case)
