# Trials within one run

## The question for real machines

Whole runs on borrowed machines differ by a tenth or more, so [no remedy for the blocks' waiting](where-blocks-wait.md) stood out. All of them depend on real links, and on how
a virtual core wakes. Which pay, if they take turns within one run on nine machines? And what does the whole main job spend on 32, outside its sweeps and in moves?
