"""The Debian package, and the reference of its settings."""

import re

from harness import BINARY, REPOSITORY, run_command, run_kintsugi


def test_package_declares_its_libraries_and_has_valid_configuration(tmp_path):
    run_command(REPOSITORY / "scripts" / "build_package", BINARY.parent, tmp_path)
    [package] = tmp_path.glob("*.deb")
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    binary = tmp_path / "root/usr/bin/kintsugi"
    libraries = re.findall(r"NEEDED +(\S+)\.so", run_command("objdump", "-p", binary).stdout)
    assert {name for name in libraries if not name.startswith("ld-linux")} <= {
        "libc", "libm", "libgcc_s", "libstdc++", "libpq", "libssl", "libcrypto", "libcrypt"}
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").stdout
    assert all(name in dependencies for name in ["libcrypt1", "libpq5", "libssl3"])
    for role in ["coordinator", "worker"]:
        result = run_command(binary, role, "--config", "cluster.toml", "--config", f"{role}.toml",
                             cwd=tmp_path / "root/etc/kintsugi", check=False)
        assert result.stderr == 'kintsugi: setting "name" is required\n'


def test_units_allow_the_highest_real_time_priority():
    header = (REPOSITORY / "src/io/real_time.h").read_text()
    highest_priority = max(map(int, re.findall(r"Priority = (\d+);", header)))
    for role in ["coordinator", "worker"]:
        unit = (REPOSITORY / "packaging" / f"kintsugi-{role}.service").read_text()
        assert f"LimitRTPRIO={highest_priority}" in unit.splitlines()


def test_documentation_lists_every_setting_with_its_default():
    settings = re.findall(r"^#(\w+) = (.*)$", run_kintsugi("settings").stdout, re.MULTILINE)
    page = (REPOSITORY / "docs" / "configuration.md").read_text()
    assert settings
    assert [key for key, default in settings if f"| `{key}` | `{default}` |" not in page] == []


def test_alert_rules_and_documentation_name_only_metrics_that_nodes_export(cluster):
    exported = {*cluster.get_metrics("coordinator-1"), *cluster.get_metrics("worker-1")}
    exported |= set(re.findall(r"# TYPE (\w+)", cluster.fetch_http("coordinator-1", "/metrics")))
    exported |= {name.partition("{")[0] for name in exported}
    exported |= {name.removesuffix("_count") for name in exported if name.endswith("seconds_count")}
    for path in ["packaging/alerts.yml", "packaging/dashboard.json", "docs/monitoring.md"]:
        names = set(re.findall(r"kintsugi_\w+", (REPOSITORY / path).read_text()))
        assert names and names - exported == set()
