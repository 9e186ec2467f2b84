pytest_plugins = ["harness.fixtures", "harness.scheduling"]
