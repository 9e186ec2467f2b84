S = {"detection.compare_speed": "false"}
with start(settings=S, volumes_per_controller=1) as pair:
    run_rate(pair, [{17: 1}, {}, {18: 1024}], rounds=2)
set_switches({12: 1})
with start(settings=S, volumes_per_controller=1) as pair:
    run_rate(pair, [{12: 1}], detail=1)
with start() as pair:
    run_latency(pair, [{5: 1, 16: 1}, {}], rounds=3, seconds=5)
    run_capacity(pair, [{5: 1}, {}] * 3)
    run_latency(pair, [{17: 1}, {}], survivor=False, load=target.make_target_load(pair, RATE), rounds=1)
    run_kills(pair, phases=(0.03, 0.5, 0.03), verbose=False)
    run_kills(pair, verbose=False, load_options=native.PEAK_LOAD | {"rate": PEAK}, imaging=True)
