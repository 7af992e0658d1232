# Two tests raced under load

**Found by** a full run of CI beside other work.

| Test | Seen | Cause | Fix |
|---|---|---|---|
| `test_a_possible_job_queues_and_a_saved_one_needs_no_budget` | An impossible job was not refused. | Screening passes a job after 12 s, as the manual says. Compiling its kernels took 23 s under load, on this build and on 3106f26. | The cluster has compiled the program before, for other inputs. |
| `test_a_node_whose_log_has_no_room_stays_up_and_takes_it_back_later` | Two copies were counted, and not three. | Either the third had not landed when the disk was filled, or the node was asked while it restarted. The logs do not tell which. | The test waits for three copies before it fills the disk, and again while the disk is still full. It then wants three, and no restart, for 7 s. |

Both tests were wrong, and the product was not changed. A reviewer found the first repairs less strict: one interpreted the job, and the other would have passed a node that restarts for ever.

In another run, a command of `test_full_disks_fail_no_job_and_hide_no_result` ended by SIGKILL. Fault scripts were running beside it, and process ids came round
within minutes. The product signals only children that it has not reaped, and the holders of a folder's lock. The sender was not found.
