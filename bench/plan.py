with start() as pair:
    run_latency(pair, [{}, {5: 3, 1: 2}], rounds=1, detail=1)
    run_latency(pair, [{5: 1}, {5: 2}, {5: 3}, {5: 1, 1: 2}, {5: 3, 1: 2}, {5: 3, 1: 2, 4: 6}, {5: 3, 1: 1, 2: 1, 3: 1}, {5: 3, 1: 2, 6: 1}, {5: 3, 1: 2, 7: 1}, {}], rounds=2)
    run_kills(pair, verbose=False)
    set_switches({5: 1, 1: 2}); run_kills(pair)
with start(volumes_per_controller=1) as pair:
    run_rate(pair, [{}], detail=1)
