"""Failovers on a busy machine."""

import os
from unittest import mock

from harness import run_command, wait_until


def test_a_silent_rack_on_a_busy_machine_is_suspected(start_cluster, tmp_path):
    library = tmp_path / "one_core.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, "-xc", "-", input="""
        #include <unistd.h>
        long __sysconf(int name);
        long sysconf(int name) { return name == _SC_NPROCESSORS_ONLN ? 1 : __sysconf(name); }""")
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), ASAN_OPTIONS=os.environ.get(
            "ASAN_OPTIONS", "") + ":verify_asan_link_order=0"):
        cluster = start_cluster(coordinators=1)
    wait_until(lambda: all(cluster.get_metrics(name)["kintsugi_heartbeat_timeout_milliseconds"]
                           for name in cluster.get_node_names("worker")))
    cluster.pause("rack-2")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_agreed_suspicions_total"],
               timeout=10, description="an agreed suspicion")
