lastin_test(replay lastin_replay)
