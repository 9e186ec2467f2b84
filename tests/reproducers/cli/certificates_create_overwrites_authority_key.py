"""The remedy of PairstoreCertificateExpiring renews certificates without breaking the cluster.

docs/deployment.md keeps ca.key offline. The operator brings it into a certificate directory that
lacks ca.crt, and runs `certificates create`. The command overwrites ca.key, the only copy, with the
key of a new authority that no running node or host file trusts, and exits with 0.

--control leaves ca.crt in the directory.
"""

from harness.reproducer import IS_CONTROL, make_cluster, run_script


def check_case():
    with make_cluster() as cluster:
        cluster.run(
            "config",
            "generate",
            cluster.directory,
            "--pair",
            "192.0.2.1,192.0.2.2,192.0.2.3,192.0.2.4,192.0.2.5",
            "--manager",
            "192.0.2.6",
        )
        key_path = cluster.directory / "certificates" / "ca.key"
        original_key = key_path.read_bytes()
        for path in key_path.parent.iterdir():
            if path != key_path and not (IS_CONTROL and path.name == "ca.crt"):
                path.unlink()
        result = cluster.run("certificates", "create", expected_status=None)
        is_overwritten = key_path.read_bytes() != original_key
        return (
            is_overwritten,
            f"status {result.returncode}, ca.key was overwritten: {is_overwritten}",
        )


run_script(check_case)
