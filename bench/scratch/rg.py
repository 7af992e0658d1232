import json,os,collections,numpy as np
J=collections.defaultdict(list)
for l in open(os.environ['TMPDIR']+'/e'):
    r=json.loads(l); J[r[10]].append(r)
T=collections.defaultdict(list); ranks=[]
for j in J.values():
    F=[r for r in j if not r[1]]; last=max(r[5] for r in F); R=[r for r in j if r[1]]; n=36
    ft=np.array([r[6] for r in F],float)[:,:,2].mean(0)
    for k in range(0,len(R)-n,n):
        S=R[k:k+n]; E=np.array([r[6] for r in S],float); w=1e3*(R[k+n][0]-S[0][0])/(sum(r[3] for r in S)/2)
        th=E[:,:,2].mean(0)*(E[:,:,1].sum(0)>0); off=np.mean([r[5]>last for r in S])
        if 0<off<1: continue
        T[off,int(np.digitize(th.max(),[10,20]))].append(w)
        if th.max()>20: ranks.append(int((ft>ft[th.argmax()]).sum())+1)
for k in sorted(T): print(k,len(T[k]),'%.1f +- %.1f'%(np.mean(T[k]),np.std(T[k])/len(T[k])**.5))
print(sorted(ranks))
