lastin_test(record lastin_record)
