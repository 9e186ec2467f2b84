S = {"detection.compare_speed": "false"}
with start(settings=S) as pair:
    run_latency(pair, [{}, {1: 2}, {1: 2, 5: 1}, {1: 2, 5: 3}, {1: 2, 10: 1}, {1: 2, 10: 2}, {1: 2, 10: 2, 5: 1}, {1: 2, 10: 2, 5: 1, 4: 2}, {1: 2, 10: 2, 5: 3, 14: 1}], rounds=2)
    with trial(pair) as tb:
        kill_home_owner(tb); profile(tb, [("pair0-b", "loop0", 30), ("pair0-shelf1", "loop0", 14)], **native.make_peak_load(tb))
    profile_kill(pair, 0.5); profile_kill(pair, 0.5, False); profile_kill(pair, 0.03, False); set_switches({14: 1, 5: 1, 10: 2}); profile_kill(pair, 0.5, False); profile_kill(pair, 0.03, False); set_switches({})
with start(settings=S, volumes_per_controller=1) as pair:
    run_rate(pair, [{}, {11: 1}])
    with trial(pair) as tb: profile(tb, [("pair0-a", "loop0", 24), ("pair0-b", "loop0", 16)], pair.volumes[0], **target.VOLUME_LOAD, block_size=8192, read_fraction=0, threads=4)
    with trial(pair) as tb: profile(tb, [("pair0-a", "mirror", 10), ("pair0-b", "loop0", 10)], pair.volumes[0], **target.STREAM_LOAD)
set_switches({12: 3})
with start(settings=S, volumes_per_controller=1) as pair:
    run_rate(pair, [{12: 3}], detail=1)
