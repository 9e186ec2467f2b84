with start() as pair:
    run_kills(pair)
    run_latency(pair, [{}, {1: 1}, {1: 1, 2: 1, 3: 1}, {3: 1}, {1: 2}, {4: 6}, {1: 1, 2: 1, 3: 1, 4: 6}])
with start(Path("../start/build/pairstore").resolve()) as pair:
    run_kills(pair, verbose=False)
    run_latency(pair, [{}])
