# The main job on 400 workers

**Question.** Where does the time of the main job go on this code, at full size? One machine cannot run 400 loaded workers, and has neither their packet costs nor
their hosts' noise. The smallest cluster that answers it is the one on which e8f966f was measured: forty 5-core worker machines, nine 6-core coordinators and six 4-core clients.
