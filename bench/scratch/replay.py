"""Fits a reversed step's time to the thefts, and replays the recorded thefts under other rules for leaving the log."""
import json,sys,collections,numpy as np
J=collections.defaultdict(list)
for l in open(sys.argv[1]):
    r=json.loads(l); J[r[10]].append(r)
harm=lambda t:np.maximum(t-.07,0); norm=lambda t:np.sqrt((harm(t)**2).sum(-1))
X=[];Y=[];W=[]
for j in J.values():
    last=max(r[5] for r in j if not r[1]); R=[r for r in j if r[1]]
    E=np.array([r[6] for r in R],float); th=E[...,2]/100; on=E[...,1]>0; st=np.array([r[3] for r in R]); ba=np.array([r[4] for r in R])
    for k in range(0,len(R)-36,36):
        s=slice(k,k+36); X.append([1,np.mean([r[5]>last for r in R[s]]),norm(th[s]*on[s]).mean()]); Y.append(2e3*(R[k+36][0]-R[k][0])/st[s].sum())
    W.append((th,np.array([r[7] and [a[1]>a[0] and a[3]>a[2] for a in r[7]] for r in R]),[r[5]>last for r in R],st/2))
X,Y=np.array(X),np.array(Y); c=np.linalg.lstsq(X,Y,rcond=None)[0]
print('ms: calm, off the log, a unit of harm',c,'batches a reversed step',ba.sum()/st.sum()*2,'rounds',len(R))
def run(stalls,least,move,w,delay=30):
    th,first,off,st=w; first=first.copy()
    for k in range(1,len(first)):
        if off[k]: first[k]=first[k-1]
    last=np.zeros(31); saved=t=0; spared=None; todo={}; moves=0; b=.23*100*stalls
    for k in range(len(th)):
        if k in todo: spared=todo.pop(k); t+=1e3*move; moves+=1
        t+=st[k]*(c[0]+c[2]*norm(th[k]*first[k]) if spared is None else c[0]+c[1]+c[2]*norm(th[k]*~spared))
        last=np.maximum(th[k],last*np.exp(-st[k]*.004/5))
        if todo: continue
        new=last>.15
        # In the balancer's prices, for a reversed step: the log is worth a usual block's 2.9 ms, and even cuts gain about 0.6.
        price=lambda t,s:(b*norm(t*first[k]) if s is None else 2.3+b*norm(t*~s))
        gain=lambda t:price(t,spared)-min(price(t,None),price(t,new))-.15
        saved=max(0,saved+st[k]*gain(th[k])/1e3)
        if saved>least:
            saved=0
            if gain(last)>0: todo[k+delay]=new if price(last,new)<price(last,None) else None
    return t/1e3,moves
for move in (.3,.8):
  print('a move costs',move)
  for stalls in (0,.2,.4,.6,.8,1.2):
    for least in (.1,.25,.5):
        o=np.array([run(stalls,least,move,w) for w in W]); print(stalls,least,'mean %.1f, moves %.1f'%tuple(o.mean(0)),o[:,0].round(1))
