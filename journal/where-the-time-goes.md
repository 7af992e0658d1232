# Where the time goes

## The questions for real machines

1. **Before the new engine.** Threads of 0.4.0 wait for two thirds of the main job on 32 machines, by their own count. What do the cores do meanwhile, how much goes to the network and the disk, and
   is there a long tail? One machine cannot say, since the tunnels' cost and the hosts' stolen time are the unknowns. The main job's size is 32 machines of 8 cores, so that is the smallest cluster that answers it.
