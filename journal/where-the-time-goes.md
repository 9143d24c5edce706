# Where the time goes

## The first question

Before we choose what to speed up: at full size and 60,000 a second, which phase of the load and of a transfer takes the time, how far is each from the hardware's limit, and why are the last ones last?
And at what rate does the cluster give way, and where? One machine cannot say, since it has no tunnels, no hosts of differing speed, and no room for the data. So we need 33 + 6 machines and three clients, for about 35 minutes.
