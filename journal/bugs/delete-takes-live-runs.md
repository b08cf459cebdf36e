# `delete` took runs that were alive, and a backup

Fixed. Found by a model reading the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A one-machine run whose collectors were dead, or suspended before they had the folder | No collector was taken for no run. | While a launcher has the folder, that gives status 3. | `test_delete_spares_a_run_of_one_machine_whose_collectors_are_dead` |
| A suspended run whose standing collectors had all restarted | It is known by its connections, and cannot make new ones. | A collector vouches only for a run that it has heard. | `Evidence.CollectorsThatHaveJustStartedDoNotTakeASuspendedRunForDead` |
| On a full disk, a copy made with `cp -al` | The `run` file was then written in place. | That is refused if the file has another link. It would have freed nothing. | `test_deleting_a_job_on_a_full_disk_spares_a_backup_of_hard_links` |

**Cost.** A run that died unseen takes `delete --force`.

**On the way.** At first two minutes of silence were enough, so that such a run could be deleted at all. A suspended run is silent for longer, and was lost.
