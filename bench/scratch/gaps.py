import numpy as np,glob,warnings
warnings.simplefilter('ignore')
np.set_printoptions(linewidth=220,precision=2,suppress=True)
K=np.array([8,6,8,4]*8)
for f in sorted(glob.glob('runs/3/*/gaps.gz')):
    g=np.loadtxt(f,ndmin=2)
    if len(g)==0: continue
    M=np.zeros((8,64100),bool)
    for c,s,l in g: M[int(c),int(round(s*1000)):int(round((s+l)*1000))]=1
    M=M[:,:64000]; ph=M.reshape(8,32,2000).mean(2).sum(0)/K
    print(f.split('/')[3],'8:%.3f 6:%.3f 4:%.3f'%tuple(ph[K==k].mean() for k in (8,6,4)),'gap ms (time-weighted q50,q90)',[round(1e3*np.sort(g[:,2])[np.searchsorted(np.cumsum(np.sort(g[:,2])),q*g[:,2].sum())],1) for q in (.5,.9)])
    if ph[K==8].mean()>.05:
        print('  ',(100*ph).astype(int))
        p=int(np.argmax(ph*(K==8))); print((100*M[:,p*2000:(p+1)*2000].reshape(8,40,50).mean(2)).astype(int))
